"""The variants of a version, as the coordinators store them and as a box is offered them.

A version holds the stable model and up to `VARIANT_COUNT_MAX` variants. A box serves and trains one
of them. docs/variants.md has the design.
"""

from typing import Literal

from mirabel.common.structs import Message

STABLE = 0
VARIANT_COUNT_MAX = 4
# A variant's difference from its parent reveals its contributors' images. With fewer contributors
# than this, only they may download it.
PUBLIC_CONTRIBUTOR_COUNT_MIN = 3


class VariantOffer(Message, frozen=True):
    variant: int
    created_version: int  # tells apart the variants that have had this number
    task_indices: tuple[int, ...] = ()  # the tasks that had drifted on its founders
    contributor_count: int = 0  # in the last round that trained it
    error_rates: tuple[float | None, ...] = ()  # by task, on those contributors' labels


class VersionOffer(Message, frozen=True):
    """What one box may choose from in one version."""

    version: int
    variants: tuple[VariantOffer, ...] = ()
    assigned_variant: int | None = None  # where the box's last update was moved to
    # By task: the stable model's error on the gate's data. It is `None` or absent without data.
    error_rates: tuple[float | None, ...] = ()

    def find_variant(self, variant: int) -> VariantOffer | None:
        return next((offer for offer in self.variants if offer.variant == variant), None)

    def resolve_variant(self, variant: int, version: int) -> int:
        """Return the variant of this version for a box that now serves `variant` of `version`."""
        if self.assigned_variant is not None and version < self.version:
            return self.assigned_variant
        offer = self.find_variant(variant)
        return variant if offer is not None and offer.created_version <= version else STABLE


class VariantRequest(Message, frozen=True):
    """What a box's learner asks of its agent. It is void once the box serves another version."""

    action: Literal["try", "switch"]
    version: int
    variant: int


class Variant(Message, frozen=True, kw_only=True):
    variant: int
    created_version: int
    trained_version: int  # the last version that changed it
    task_indices: tuple[int, ...] = ()
    contributor_count: int = 0
    error_rates: tuple[float | None, ...] = ()  # these three are as in `VariantOffer`
    # Its contributors, or `None` once one round had `PUBLIC_CONTRIBUTOR_COUNT_MIN`.
    private_box_ids: frozenset[str] | None = None
    # The boxes whose updates the round that committed this version moved here.
    assigned_box_ids: frozenset[str] = frozenset()
    canary_tag: str | None = None  # KEY=VALUE; a canary is never trained, evicted or offered

    def is_visible(self, box_id: str) -> bool:
        is_member = self.private_box_ids is None or box_id in self.private_box_ids
        return is_member and self.canary_tag is None


class GateReference(Message, frozen=True):
    """By task: the stable model's accuracy on the gate's data, or `None` if it has no rows."""

    data_digest: str
    accuracies: tuple[float | None, ...]
    best_accuracies: tuple[float | None, ...]  # of any stable model since the reference started


class VariantTable(Message, frozen=True):
    """The learning state that is committed with a version.

    Version 1, a rollback and a publish have no `gate_reference`, which starts it again.
    """

    variants: tuple[Variant, ...] = ()
    gate_reference: GateReference | None = None

    def create_offer(self, version: int, box_id: str) -> VersionOffer:
        visible = [item for item in self.variants if item.is_visible(box_id)]
        accuracies = () if self.gate_reference is None else self.gate_reference.accuracies
        return VersionOffer(
            version,
            tuple(
                VariantOffer(
                    item.variant,
                    item.created_version,
                    item.task_indices,
                    item.contributor_count,
                    item.error_rates,
                )
                for item in visible
            ),
            next((item.variant for item in visible if box_id in item.assigned_box_ids), None),
            tuple(None if value is None else round(1 - value, 3) for value in accuracies),
        )
