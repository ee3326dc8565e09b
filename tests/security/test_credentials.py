import pytest
from hypothesis import given
from hypothesis import strategies as st

from mirabel.common.errors import InputError
from mirabel.security.credentials import (
    AuthenticationError,
    AuthorizationError,
    Identity,
    generate_secret,
    issue_credential,
    read_credential,
    read_secret,
    verify_authorization,
    verify_credential,
)

SECRET = generate_secret()
IDENTITY = Identity("box", "box-0001", 7)
CREDENTIAL = issue_credential(SECRET, IDENTITY)


def test_header_yields_the_identity_if_the_role_matches():
    assert verify_authorization(SECRET, f"bearer {CREDENTIAL}", "operator", "box") == IDENTITY
    with pytest.raises(AuthorizationError, match="role is box, expected operator"):
        verify_authorization(SECRET, f"Bearer {CREDENTIAL}", "operator")


@pytest.mark.parametrize("claim", [("box.", "operator."), ("0001", "0002"), (".7.", ".8.")])
def test_every_claim_is_signed(claim):
    with pytest.raises(AuthenticationError, match="not signed"):
        verify_credential(SECRET, CREDENTIAL.replace(*claim, 1))


@given(st.none() | st.text() | st.text(min_size=1).map(lambda text: f"Bearer {text}.{CREDENTIAL}"))
def test_malformed_header_is_refused(header):
    with pytest.raises(AuthenticationError):
        verify_authorization(SECRET, header)


def test_first_key_signs_and_every_key_verifies():
    new_key = generate_secret()
    assert verify_credential(new_key + SECRET, CREDENTIAL) == IDENTITY
    assert verify_credential(new_key, issue_credential(new_key + SECRET, IDENTITY)) == IDENTITY
    with pytest.raises(AuthenticationError):
        verify_credential(new_key, CREDENTIAL)


def test_files_may_have_a_byte_order_mark_and_crlf(tmp_path):
    (tmp_path / "secret").write_bytes(b"\xef\xbb\xbf" + SECRET.upper().replace(b"\n", b"\r\n\r\n"))
    (tmp_path / "credential").write_text(f"\ufeff{CREDENTIAL}\r\n")
    secret, credential = read_secret(tmp_path / "secret"), read_credential(tmp_path / "credential")
    assert verify_credential(secret, credential) == IDENTITY


@pytest.mark.parametrize("read_file", [read_secret, read_credential])
def test_missing_or_empty_file_is_named(tmp_path, read_file):
    (tmp_path / "empty").touch()
    for name in ("missing", "empty"):
        with pytest.raises(InputError, match=name):
            read_file(tmp_path / name)
