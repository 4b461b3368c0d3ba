"""A pass that has lost its graph goes forward again, and must then give the same features."""

import asyncio
from unittest import mock

import pytest

from splitledger.trunk.passes import computing


async def there_and_back(second_features):
    passes, granted = mock.AsyncMock(), mock.MagicMock(channel=mock.AsyncMock())
    passes._note_repeat, passes._model.cut.feature_bytes = mock.Mock(), 5
    passes._forward.side_effect = [mock.Mock(features=each) for each in (b"first", second_features)]
    granted.payloads.upload_s = 0.0
    granted.channel.receive.side_effect = lambda _: granted.claim.drop_graph() or mock.Mock()
    await computing.Computing._there_and_back(passes, granted, None, b"", 1)
    return passes._forward.call_count


def test_a_step_is_refused_if_its_second_pass_gives_other_features():
    assert asyncio.run(there_and_back(b"first")) == 2
    with pytest.raises(computing.DeclinedError, match="model-failed"):
        asyncio.run(there_and_back(b"other"))
