"""The one survey, and the one track of each run, that all viewers share."""

import asyncio
import time

from lockstep.client.leader import Unreachable
from lockstep.dashboard import documents, metrics
from lockstep.dashboard.sources import FolderSource, Source, identity
from lockstep.dashboard.track import Track

SURVEY_EVERY_S = 1.0


class Hub:
    def __init__(self, source: Source) -> None:
        """Needs a first survey, as nobody may enter before the revocations are known."""
        self.status = source.survey()
        self.revoked = frozenset(self.status.revoked)
        self._source = source
        self._trouble = ""
        self._asked_at = self._surveyed_at = time.monotonic()
        self._tracks: dict[tuple[str, str], Track] = {}
        self._document: documents.Document | None = None
        self._metrics = b""

    async def follow(self) -> None:
        """Raises once the leader refuses the dashboard's own credential."""
        while True:
            await asyncio.sleep(SURVEY_EVERY_S)
            asked_at = time.monotonic()
            try:
                self.status, self._trouble = await asyncio.to_thread(self._source.survey), ""
                self._asked_at, self._surveyed_at = asked_at, time.monotonic()
            except Unreachable as error:
                self._trouble = str(error)
            self.revoked = self.revoked.union(self.status.revoked)
            self._document, self._metrics = None, b""
            self._tracks = {run: each for run, each in self._tracks.items() if not each.ended}

    def document(self, find: str = "") -> documents.Document:
        """With `find`, it also lists older runs that have those words."""
        if find:
            return self._view(find)
        if self._document is None or self._document.age_s > SURVEY_EVERY_S:
            self._document = self._view("")
        return self._document

    def _view(self, find: str) -> documents.Document:
        age_s = time.monotonic() - self._surveyed_at
        is_folder = isinstance(self._source, FolderSource)
        view = documents.cluster_view(self.status, self._trouble, age_s, is_folder, find)
        return documents.Document(view)

    def metrics(self) -> bytes:
        if not self._metrics:
            live = self.status.leader and not self._trouble
            self._metrics = metrics.exposition(self.status if live else None)
        return self._metrics

    def track(self, run: str) -> Track | None:
        status = next((each for each in self.status.runs if each.record.id == run), None)
        if status is None:
            return None
        track = self._tracks.get(identity(status))
        if track is None or track.ended:
            track = self._tracks[identity(status)] = Track(self._source, status)
        track.offer(status, self._asked_at)
        track.viewed_at = time.monotonic()
        return track
