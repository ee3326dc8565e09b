"""See journal/bug-slow-uplink-gets-no-grace.md."""

import asyncio
from unittest.mock import Mock

from aiohttp.http import StreamWriter
from multidict import CIMultiDict

from mirabel.wire.upload_connection import UploadBody


async def test_upload_headers_are_written_before_the_body():
    writes = []
    transport = Mock(
        is_closing=lambda: False,
        write=writes.append,
        writelines=lambda chunks: writes.append(b"".join(chunks)),
    )
    writer = StreamWriter(Mock(transport=transport), asyncio.get_running_loop())
    await writer.write_headers("PUT / HTTP/1.1", CIMultiDict(Host="replica"))
    await UploadBody(memoryview(bytes(20_000)), Mock()).write(writer)
    assert len(writes[0]) < 1500
