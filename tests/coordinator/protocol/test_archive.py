from mirabel.coordinator.protocol.archive import CACHE_BLOB_COUNT_MAX, Archive
from mirabel.coordinator.storage.blobs import BlobKey


class RecordingReplicas:
    def __init__(self, contents):
        self.contents = contents
        self.read_keys = []

    def list_by_preference(self):
        return ["coordinator-0"]

    async def call_unless_bypassed(self, replica_id, request):
        self.read_keys.append(request.key)
        return None, self.contents[request.key]


async def test_cache_keeps_only_the_last_blobs_however_small_they_are():
    payloads = [b"%d" % index for index in range(CACHE_BLOB_COUNT_MAX + 1)]
    contents = {BlobKey.from_content(1, "delta", payload): payload for payload in payloads}
    replicas = RecordingReplicas(contents)
    archive = Archive(None, replicas)
    oldest_key, *newer_keys = contents
    for key in [oldest_key, *newer_keys, *newer_keys, oldest_key]:
        assert await archive.read_blob(key) == contents[key]
    assert replicas.read_keys == [oldest_key, *newer_keys, oldest_key]
