"""The routes. The page's own files are public and hold no data; all else needs a pass.

A pass travels in a header, never a cookie: browsers send cookies to every port of a host, and
on another site's behalf.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from importlib import resources
from pathlib import PurePosixPath

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client.exposition import CONTENT_TYPE_LATEST

from lockstep.dashboard.documents import Document
from lockstep.dashboard.hub import Hub
from lockstep.dashboard.passes import Denied, Gate
from lockstep.dashboard.track import Track
from lockstep.errors import LockstepError
from lockstep.protocol.not_finite import marked

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_ASSETS = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_IMAGES = {".png": "image/png", ".jpg": "image/jpeg", ".jpeg": "image/jpeg"}
_STEP = r"/api/runs/{run}/steps/{step:\d{1,12}}"


def application(hub: Hub, gate: Gate) -> web.Application:
    routes = _Routes(hub, gate)
    app = web.Application(middlewares=[routes.guard])
    app.on_response_prepare.append(_add_headers)
    app.router.add_get("/api/user", routes.user)
    app.router.add_get("/api/cluster", routes.cluster)
    app.router.add_get("/api/runs/{run}", routes.run)
    app.router.add_get(_STEP, routes.values)
    app.router.add_get(_STEP + "/earlier", routes.earlier)
    app.router.add_get(_STEP + "/frames/{name}", routes.frame)
    app.router.add_get("/metrics", routes.metrics)
    for path in routes.assets:
        app.router.add_get(path, routes.asset)
    return app


async def _add_headers(_: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_HEADERS)


class _Routes:
    def __init__(self, hub: Hub, gate: Gate) -> None:
        files = resources.files("lockstep.dashboard").joinpath("static").iterdir()
        self.assets = {
            f"/{file.name.removesuffix('index.html')}": (file.read_bytes(), _ASSETS[suffix])
            for file in files
            if (suffix := PurePosixPath(file.name).suffix) in _ASSETS
        }
        self._hub = hub
        self._gate = gate
        # Not the loop's own threads: a frozen store must not hold up the survey.
        self._readers = ThreadPoolExecutor(8)

    @web.middleware
    async def guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path not in self.assets:
            try:
                self._admit(request)
            except Denied as denied:
                realm = "cluster" if self._gate.takes_links else "folder"
                challenge = {"WWW-Authenticate": f'Bearer realm="{realm}"'}
                raise web.HTTPUnauthorized(text=str(denied), headers=challenge) from None
        return await handler(request)

    async def asset(self, request: web.Request) -> web.Response:
        body, kind = self.assets[request.path]
        return web.Response(body=body, content_type=kind, charset="utf-8")

    async def user(self, request: web.Request) -> web.Response:
        return web.json_response(self._admit(request))

    async def cluster(self, request: web.Request) -> web.Response:
        return _send(request, self._hub.document(request.query.get("find", "")))

    async def metrics(self, _: web.Request) -> web.Response:
        return web.Response(body=self._hub.metrics(), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def run(self, request: web.Request) -> web.Response:
        return _send(request, self._track(request).document())

    async def values(self, request: web.Request) -> web.Response:
        track, step = self._step(request)
        line = await self._read(lambda: Document(marked(track.values(step))).plain)
        return web.Response(body=line, content_type="application/json")

    async def earlier(self, request: web.Request) -> web.Response:
        track, step = self._step(request)
        steps = await self._read(lambda: Document(track.earlier(step)).plain)
        return web.Response(body=steps, content_type="application/json")

    async def frame(self, request: web.Request) -> web.Response:
        (track, step), name = self._step(request), request.match_info["name"]
        if (kind := _IMAGES.get(PurePosixPath(name).suffix)) is None:
            raise web.HTTPNotFound(text="only images are shown")
        data = await self._read(lambda: track.results.file(track.status, step, f"frames/{name}"))
        return web.Response(body=data, content_type=kind)

    def _admit(self, request: web.Request) -> str:
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        return self._gate.admit(token, self._hub.revoked)

    def _track(self, request: web.Request) -> Track:
        if (track := self._hub.track(request.match_info["run"])) is None:
            raise web.HTTPNotFound(text="there is no such run")
        return track

    def _step(self, request: web.Request) -> tuple[Track, int]:
        track, step = self._track(request), int(request.match_info["step"])
        if request.query.get("edition", track.edition) != track.edition:
            raise web.HTTPConflict(text="these results have been replaced")
        if not track.status.record.first_result <= step <= track.status.record.published:
            raise web.HTTPNotFound(text=f"step {step} is not published")
        return track, step

    async def _read(self, read: Callable[[], bytes]) -> bytes:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._readers, read)
        except (LockstepError, OSError) as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None


def _send(request: web.Request, document: Document) -> web.Response:
    if "gzip" in request.headers.get("Accept-Encoding", ""):
        zipped = {"Content-Encoding": "gzip"}
        return web.Response(body=document.gzipped, content_type="application/json", headers=zipped)
    return web.Response(body=document.plain, content_type="application/json")
