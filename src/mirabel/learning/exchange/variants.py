"""The variants of a version, as the coordinators store them and as a box is offered them.

A version holds the stable model and up to `VARIANT_COUNT_MAX` variants. A box serves and trains one
of them. docs/variants.md has the design.
"""

from msgspec import UNSET, UnsetType

from mirabel.common.structs import Digest, Message

STABLE = 0
VARIANT_COUNT_MAX = 8
# A box of 0.4.0 cannot serve a higher number, so a group of such boxes never gets one.
COMMON_VARIANT_COUNT = 4
# A step reveals its contributors' images. If it has fewer than this, only they may download it.
PUBLIC_CONTRIBUTOR_COUNT_MIN = 3


def needs_small_steps(initial_box_count: int) -> bool:
    """Return whether a new fleet shares small steps. With no box, its size is not known yet."""
    return 0 < initial_box_count < PUBLIC_CONTRIBUTOR_COUNT_MIN


class VariantPointer(Message, frozen=True, omit_defaults=True):
    variant: int
    created_version: int  # tells apart the variants that have had this number
    digest: Digest
    delta_base_digest: Digest | None = None
    canary: bool = False
    task_indices: tuple[int, ...] = ()  # this and the rest are as in `Variant`
    contributor_count: int = 0
    error_rates: tuple[float | None, ...] = ()
    is_harmless: bool = False
    signature: bytes = b""


class ModelPointer(Message, frozen=True):
    version: int
    digest: Digest  # of the stable model
    # Set if /v1/deltas/{digest} rebuilds this model from the model with this digest.
    delta_base_digest: Digest | None = None
    variants: tuple[VariantPointer, ...] = ()  # a box is shown only those that it may download
    assigned_variant: int | None = None  # the box's canary, or a variant that its update founded
    error_rates: tuple[float | None, ...] = ()  # as in `VariantTable`
    # The last version in which a publish, promote, rollback or restore replaced the models, or 0.
    command_version: int = 0
    input_reference: bytes = b""  # as in `GateReference`; a directive omits one that the box has
    trains_scales: bool = False  # as in `GateReference`
    # Those above `COMMON_VARIANT_COUNT`, in a box's pointer. A box of 0.4.0 ignores this key.
    further_variants: tuple[VariantPointer, ...] = ()
    class_mix: tuple[bytes, ...] = ()  # as in `GateReference`
    restored_version: int | UnsetType = UNSET  # the first of the last restore, since 0.8.0
    rollback_version: int | UnsetType = UNSET  # the last that a rollback committed, since 0.8.0

    @property
    def models(self) -> dict[int, VariantPointer]:
        """By variant, the stable model included."""
        stable = VariantPointer(STABLE, 0, self.digest, self.delta_base_digest)
        return {item.variant: item for item in (stable, *self.variants, *self.further_variants)}

    @property
    def canary_version(self) -> int:
        """The version that published the canary, or else this one. Earlier canaries have ended."""
        return next((x.created_version for x in self.variants if x.canary), self.version)

    def list_kept_variants(self, version: int) -> set[int]:
        """Return the numbers that mean the same variant as they did in `version`."""
        return {key for key, item in self.models.items() if item.created_version <= version}

    def resolve_variant(self, variant: int, version: int) -> int:
        """Return the variant of this version for a box that now serves `variant` of `version`."""
        if self.assigned_variant is not None and version < self.version:
            return self.assigned_variant
        return (
            variant if variant == STABLE or variant in self.list_kept_variants(version) else STABLE
        )


class Variant(Message, frozen=True, kw_only=True):
    variant: int
    created_version: int
    trained_version: int  # the last version that changed it
    task_indices: tuple[int, ...] = ()  # the tasks that had drifted on its founders
    contributor_count: int = 0  # in the last round that trained it
    error_rates: tuple[float | None, ...] = ()  # by task, on their labels; not when founded
    is_harmless: bool = False  # it passed the gate on its other tasks
    private_box_ids: frozenset[str] | None = None  # the only boxes that may download it, if set
    assigned_box_ids: frozenset[str] = frozenset()  # they founded or joined it in this version
    canary_tag: str | None = None  # KEY=VALUE; a canary is never trained, evicted or offered
    sketch: bytes = b""  # of a private one's first update; no box gets it
    origin: int | None = None  # the public variant that this private one continues
    signature: bytes = b""  # of its drift: the mean over its founders, as private as its steps

    @property
    def is_revoked(self) -> bool:
        """No box gets it. Its signature remains, so that it is not founded again with no label."""
        return self.private_box_ids == frozenset()

    def is_visible(self, box_id: str) -> bool:
        is_member = self.private_box_ids is None or box_id in self.private_box_ids
        return is_member and self.canary_tag is None


class GateReference(Message, frozen=True):
    """By task: the stable model's accuracy on the gate's data, or `None` if it has no rows."""

    data_digest: str
    accuracies: tuple[float | None, ...]
    best_accuracies: tuple[float | None, ...]  # of any stable model since the reference started
    # One bit per row: whether the stable model, and that best one, answers it correctly.
    outcomes: tuple[bytes, ...] = ()
    best_outcomes: tuple[bytes, ...] = ()
    # The gate's frames, as a `SignatureSpace`. Releases before 0.5.0 stored none.
    input_reference: bytes | None = None
    trains_scales: bool = False  # such a model can learn a drift before any label arrives
    # Of the gate's labels; see `model.class_mix`. Releases before 0.6.0 stored none.
    class_mix: tuple[bytes, ...] | None = None


class VariantTable(Message, frozen=True):
    """The learning state that is committed with a version.

    Version 1, a rollback and a publish have no `gate_reference`, which starts it again.
    """

    variants: tuple[Variant, ...] = ()
    gate_reference: GateReference | None = None

    @property
    def input_reference(self) -> bytes:
        return (self.gate_reference and self.gate_reference.input_reference) or b""

    @property
    def class_mix(self) -> tuple[bytes, ...]:
        return (self.gate_reference and self.gate_reference.class_mix) or ()

    @property
    def error_rates(self) -> tuple[float | None, ...]:
        """By task, the stable model's error on the gate's data."""
        accuracies = () if self.gate_reference is None else self.gate_reference.accuracies
        return tuple(None if value is None else round(1 - value, 3) for value in accuracies)
