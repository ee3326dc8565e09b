"""What a rotation leaves valid."""

import os

from cryptography import x509

from mirabel.coordinator.consensus.etcd_process import _create_tls_files
from mirabel.security.credentials import read_secret
from tests.security.test_rotation_order import replica, run_command  # noqa: F401
from tests.security.test_superseded_keys import promote_secret
from tests.support.known_issues import mark_known_issue


@mark_known_issue("etcd trusts an authority for each key of the secret")
async def test_old_secret_does_not_reach_etcd_once_the_operator_has_the_new_one(replica):  # noqa: F811
    await promote_secret(replica)
    await run_command(replica, "rotate", "operator")
    descriptors = _create_tls_files(replica.config, read_secret(replica.config.secret_file))
    ca_pem = os.pread(descriptors[0], 1 << 16, 0)
    for descriptor in descriptors:
        os.close(descriptor)
    assert len(x509.load_pem_x509_certificates(ca_pem)) == 1
