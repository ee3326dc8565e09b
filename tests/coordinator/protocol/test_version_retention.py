"""The version that withdraws a canary is stored for as long as the canary exists."""

from mirabel.coordinator.protocol.records import Catalog, StoredVariant, StoredVersion
from mirabel.coordinator.storage.blobs import BlobKey

MODEL_KEY = BlobKey(kind="model", round=1, digest="0" * 64)
CANARY = StoredVariant(model=MODEL_KEY, variant=1, created_version=41, canary_tag="depot=north")


def test_last_version_without_a_canary_is_retained_until_the_withdrawal():
    catalog = Catalog((StoredVersion(model=MODEL_KEY, version=1),))
    for number in range(2, 1001):
        variants = (CANARY,) if number >= CANARY.created_version else ()
        version = StoredVersion(model=MODEL_KEY, version=number, variants=variants)
        catalog = catalog.add_version(version)
    multiples = range(288, 961, 32)
    assert [item.version for item in catalog.versions] == [1, 40, *multiples, *range(969, 1001)]
    catalog = catalog.add_version(StoredVersion(model=MODEL_KEY, version=1001))
    assert [item.version for item in catalog.versions] == [1, *multiples, *range(970, 1002)]
