"""A restore ends every token that was issued before it."""

import pytest

from rbfoundry.api import Engineer, Unauthorized
from rbfoundry.net.credentials import ensure_credentials
from rbfoundry.net.tokens import Tokens, token_id


def test_only_a_token_issued_since_the_restore_is_accepted(tmp_path):
    ensure_credentials(tmp_path / "credentials")
    tokens, ada = Tokens(tmp_path / "credentials"), Engineer("ada")
    claim = "rbf1~ada~engineer~0123456789ab"
    old = [tokens.issue(ada, "old"), tokens.issue(ada), f"{claim}~{tokens._signature(claim)}"]
    new = tokens.issue(ada, "new")
    assert tokens.holder(new, restored_as="new") == ada
    for token in old:
        assert tokens.holder(token) == ada
        with pytest.raises(Unauthorized, match="the ledger was restored"):
            tokens.holder(token, restored_as="new")
        with pytest.raises(Unauthorized, match="revoked"):
            tokens.holder(token, {token_id(token)})
    with pytest.raises(Unauthorized, match="not one of this cluster's"):
        tokens.holder(old[0].replace(old[0].split("~")[4], new.split("~")[4]), restored_as="new")
