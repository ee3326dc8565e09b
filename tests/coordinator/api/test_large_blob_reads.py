import tracemalloc

from mirabel.coordinator.api.peer_client import CALL_PATH, encode_frame_header
from mirabel.coordinator.consensus.peers import create_peer_headers
from mirabel.coordinator.protocol.messages import ReadBlob, StoreBlob
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.security.credentials import read_secret

BLOB_BYTES = 32 << 20


async def test_replica_holds_one_copy_of_a_blob_that_a_peer_reads(replica):
    content = bytes(BLOB_BYTES)
    key = BlobKey.from_content(9, "dataset", content)
    headers = create_peer_headers(replica.config, read_secret(replica.config.secret_file))

    async def generate_frame():
        yield encode_frame_header(StoreBlob(key)) + content

    size = len(encode_frame_header(StoreBlob(key))) + BLOB_BYTES
    url = replica.urls[0] + CALL_PATH
    async with replica.session.post(
        url, headers={**headers, "Content-Length": str(size)}, data=generate_frame()
    ) as response:
        assert response.status == 200
    tracemalloc.start()
    try:
        frame = encode_frame_header(ReadBlob(key))
        async with replica.session.post(url, headers=headers, data=frame) as response:
            received_bytes = sum([len(chunk) async for chunk in response.content.iter_any()])
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert received_bytes == response.content_length > BLOB_BYTES
    assert peak_bytes < 1.5 * BLOB_BYTES
