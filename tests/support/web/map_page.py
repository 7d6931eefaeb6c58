"""Opens the page in Chromium."""

import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.web.scripted import DEADLINE_S, wait_for

CHROMIUM = os.environ.get("SOUNDFIX_CHROMIUM") or shutil.which("chromium") or shutil.which("chromium-browser")
pytestmark = pytest.mark.skipif(
    not CHROMIUM, reason="needs Chromium on PATH, or its path in SOUNDFIX_CHROMIUM"
)
PHONE = {"viewport": {"width": 360, "height": 740}, "is_mobile": True, "has_touch": True}
NOTE_OPEN_CALLS = """{
    const send = fetch;
    window.openCalls = new Set();
    window.fetch = (...call) => (openCalls.add(call), send(...call).finally(() => openCalls.delete(call)));
}"""


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=1000 * DEADLINE_S)
    with sync_playwright() as playwright:
        # The tests' own certificates have no authority that the browser knows.
        flags = ["--disable-gpu", "--disable-quic", "--ignore-certificate-errors"]
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=flags)


@pytest.fixture
def visit(browser):
    contexts, faults = [], []

    def open_page(url, fragment="token=viewer", siblings=(), **device):
        contexts.append(browser.new_context(timezone_id="UTC", **device))
        page = contexts[-1].new_page()
        page.set_default_timeout(1000 * DEADLINE_S)
        page.add_init_script(NOTE_OPEN_CALLS)
        contexts[-1].on("dialog", lambda question: question.accept())
        page.on("pageerror", faults.append)
        page.on("console", lambda message: "Content Security" in message.text and faults.append(message.text))
        own = (url, f"blob:{url}", *siblings)
        page.on(
            "request", lambda r: ("viewer" in r.url or not r.url.startswith(own)) and faults.append(r.url)
        )
        page.goto(f"{url}/#{fragment}")
        return page

    yield open_page
    for context in contexts:
        context.close()
    assert faults == []


def cut_off(page, calls):
    """Make these calls fail. Wait for those on their way, which could still bring news of what comes next."""
    page.route(calls, lambda route: route.abort())
    urls = "[...openCalls].map(([url]) => new URL(url, location).href)"
    wait_for(lambda: not any(map(calls.search, page.evaluate(urls))))


def rows(page):
    return page.locator("#list li")


def pixel_at_centre(page):
    return page.evaluate("""() => {
        const canvas = document.querySelector("#map > canvas");
        return [...canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data];
    }""")
