"""The variants of a version, as the coordinators store them and as a box is offered them.

A version holds the stable model and up to `VARIANT_COUNT_MAX` variants. A box serves and trains one
of them. docs/variants.md has the design.
"""

from mirabel.common.structs import Message

STABLE = 0
VARIANT_COUNT_MAX = 4
# A step reveals its contributors' images. If it has fewer than this, only they may download it.
PUBLIC_CONTRIBUTOR_COUNT_MIN = 3


class VariantOffer(Message, frozen=True):
    variant: int
    created_version: int  # tells apart the variants that have had this number
    task_indices: tuple[int, ...] = ()  # the tasks that had drifted on its founders
    contributor_count: int = 0  # in the last round that trained it
    error_rates: tuple[float | None, ...] = ()  # by task, on their labels; not when founded
    is_harmless: bool = False  # the gate found it as good as the stable model on its other tasks


class VersionOffer(Message, frozen=True):
    """What one box may choose from in one version."""

    version: int
    variants: tuple[VariantOffer, ...] = ()
    assigned_variant: int | None = None  # the variant that the box's last update founded
    # By task: the stable model's error on the gate's data. It is `None` or absent without data.
    error_rates: tuple[float | None, ...] = ()
    class_error_rates: tuple[bytes, ...] = ()  # as in `GateReference`

    def find_variant(self, variant: int) -> VariantOffer | None:
        return next((offer for offer in self.variants if offer.variant == variant), None)

    def resolve_variant(self, variant: int, version: int) -> int:
        """Return the variant of this version for a box that now serves `variant` of `version`."""
        if self.assigned_variant is not None and version < self.version:
            return self.assigned_variant
        offer = self.find_variant(variant)
        return variant if offer is not None and offer.created_version <= version else STABLE


class Variant(Message, frozen=True, kw_only=True):
    variant: int
    created_version: int
    trained_version: int  # the last version that changed it
    task_indices: tuple[int, ...] = ()
    contributor_count: int = 0
    error_rates: tuple[float | None, ...] = ()
    is_harmless: bool = False  # these four are as in `VariantOffer`
    private_box_ids: frozenset[str] | None = None  # the only boxes that may download it, if set
    assigned_box_ids: frozenset[str] = frozenset()  # its founders, in the version that created it
    canary_tag: str | None = None  # KEY=VALUE; a canary is never trained, evicted or offered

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
    # One byte for each of the lowest label values: the stable model's error there, in 255ths.
    class_error_rates: tuple[bytes, ...] = ()


class VariantTable(Message, frozen=True):
    """The learning state that is committed with a version.

    Version 1, a rollback and a publish have no `gate_reference`, which starts it again.
    """

    variants: tuple[Variant, ...] = ()
    gate_reference: GateReference | None = None

    @property
    def error_rates(self) -> tuple[float | None, ...]:
        """By task, the stable model's error on the gate's data."""
        accuracies = () if self.gate_reference is None else self.gate_reference.accuracies
        return tuple(None if value is None else round(1 - value, 3) for value in accuracies)

    def create_offer(self, version: int, box_id: str) -> VersionOffer:
        visible = [item for item in self.variants if item.is_visible(box_id)]
        return VersionOffer(
            version,
            tuple(
                VariantOffer(
                    item.variant,
                    item.created_version,
                    item.task_indices,
                    item.contributor_count,
                    item.error_rates,
                    item.is_harmless,
                )
                for item in visible
            ),
            next((item.variant for item in visible if box_id in item.assigned_box_ids), None),
            self.error_rates,
            () if self.gate_reference is None else self.gate_reference.class_error_rates,
        )
