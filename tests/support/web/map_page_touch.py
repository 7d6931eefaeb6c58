"""What the page has opened and exported."""

import csv
import re

from tests.support.web.map_page import PHONE, rows
from tests.support.web.scripted import region

POLLS = re.compile(r"/v1/(marks\?|incidents/\w+$)")


def opened(node, visit, fragment="token=viewer"):
    (line,) = node.publish(node.line(), regions=[region()])
    page = visit(node.url, fragment, **PHONE)
    rows(page).tap()
    return line, page


def exported(page):
    with page.expect_download() as download:
        page.select_option("#export", "csv")
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))
