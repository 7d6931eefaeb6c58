"""Files whose fixes are all wrong in the same way, which no sound could show."""

import numpy as np
import pytest

from soundfix.formats.fix_files import refuse_other_epochs
from soundfix.formats.ties import parse_ties
from soundfix.model.errors import InputError

NOW_S = 1.8e9
KRUGER, BALE = "-24.01102,31.48531", "7.01102,39.78531"


def tie_file(title="", heading="note", value="", place="-2.33310,34.83320"):
    return f"{title}\narray,lat,lon,{heading}\na1,{place},{value}\n".encode()


@pytest.mark.parametrize(
    "saying",
    [
        {"heading": "datum", "value": "Arc 1960"},
        {"heading": "geodeticDatum", "value": "NAD27 CONUS"},
        {"heading": "Map Datum", "value": "Cape"},
        {"heading": "datum", "value": "Ord Srvy Grt Britn"},
        {"heading": "crs", "value": "EPSG:4210"},
        {"heading": "srid", "value": "21036"},
        {"heading": "epsg", "value": "99999"},
        {"heading": "system", "value": "ED50"},
        {"heading": "height (Arc 1960)"},
        {"title": "Map datum: Arc 1960"},
        {"title": "Datum,European 1950,,"},
        {"title": "# Survey of the north ridge in OSGB36"},
        {"title": "crs=urn:ogc:def:crs:EPSG::4277"},
        {"title": "Datum: WGS 72"},
        {"title": "Survey in NAD 1927", "place": "40.44061,-109.99589"},
        {"heading": "datum", "value": "Arc 60"},
        {"heading": "datum", "value": "GGRS 1987", "place": "38.24104,23.72133"},
        {"title": "Datum: GCS_North_American_1927"},
        {"title": "Vertical datum: EGM96 Horizontal datum: Cape"},
        {"heading": "system", "value": "ID74", "place": "-2.33310,113.83320"},
        {"title": "Block C survey, Cape datum", "place": KRUGER},
        {"title": "Taken on the old Cape geodetic datum in May", "place": KRUGER},
        {"heading": "grid", "value": "Cape / Lo31", "place": KRUGER},
        {"title": "Datum Córrego Alegre", "place": "-20.01102,-45.48531"},
        {"title": "Tokyo Datum", "place": "35.71102,139.28531"},
        {"title": "Australian Geodetic Datum", "place": "-35.28092,149.13001"},
        {"title": "Arc datum"},
        {"title": "Site survey (Adindan)", "place": BALE},
        {"heading": "system", "value": "Minna_Nigeria_West_Belt", "place": "7.41102,4.28531"},
        *(
            {"title": each, "place": BALE}
            for each in ("Map datum - Adindan", "Survey (Adindan)", "GCS_Adindan")
        ),
        {"title": 'GEOGCS["Adindan",DATUM["Adindan",TOWGS84[-166,-15,204]]]', "place": BALE},
        {"heading": "CS name", "value": "Adindan / UTM zone 37N", "place": BALE},
        *({"heading": each, "value": "Adindan", "place": BALE} for each in ("Projection", "reference")),
    ],
    ids=str,
)
def test_a_file_that_names_another_datum_is_refused(saying):
    with pytest.raises(InputError, match="datum other than WGS 84"):
        parse_ties(tie_file(**saying))


@pytest.mark.parametrize(
    "saying",
    [
        *({"heading": "datum", "value": each} for each in ("WGS 84", "wgs84", "WGS-1984", "ITRF2014", "")),
        *({"heading": "Datum", "value": each} for each in ("05.01.2027", "5 januari 2027", "46392")),
        {"heading": "crs", "value": "EPSG:4326"},
        {"heading": "crs", "value": "EPSG:32736"},
        {"heading": "datum", "value": "ETRS89", "place": "54.31204,-2.47133"},
        {"heading": "datum", "value": "NAD83", "place": "40.44061,-79.99589"},
        {"heading": "datum", "value": "GDA2020", "place": "-35.28092,149.13001"},
        {"heading": "datum", "value": "Hartebeesthoek94", "place": "-24.01102,31.48531"},
        {"value": "near the Cape road"},
        {"title": "Datum: Januar 2027"},
        {"title": "Tokyo ridge, crew 12"},
        {"title": "Datum: WGS 84"},
        {"title": "Datum: GPS"},
        {"title": "Coordinate system: decimal degrees"},
        {"title": "Coordinate system: Geographic (lat/long)"},
        {"title": "Vertical datum: EGM96"},
        {"title": "Vertical CRS: EPSG:5773"},
        {"heading": "height_datum", "value": "MSL"},
        *({"heading": "Datum", "value": each} for each in ("12-Mar", "12. März", "Mar-26", "20270105T1200Z")),
        {"heading": "tree", "value": "ID 74"},
        {"heading": "datum", "value": "GCS_North_American_1983", "place": "40.44061,-79.99589"},
        {"heading": "datum", "value": "North American Datum 1983", "place": "40.44061,-79.99589"},
        {"heading": "datum", "value": "GCS_ETRS_1989", "place": "54.31204,-2.47133"},
        {"heading": "datum", "value": "NAD 1983", "place": "40.44061,-79.99589"},
        *(
            {"heading": "datum", "value": each, "place": "47.21504,2.07133"}
            for each in ("RGF93", "RGF93 / Lambert-93", "EUREF89", "EUREF 1989", "ETRS", "IGS14")
        ),
        {"heading": "datum", "value": "EUREF-FIN", "place": "62.24104,25.72133"},
        {"heading": "datum", "value": "NZGD2K", "place": "-41.28664,174.77557"},
        {"heading": "datum", "value": "CGCS2000", "place": "30.59276,114.30525"},
        {"heading": "datum", "value": "POSGAR 07", "place": "-34.60372,-58.38159"},
        {"heading": "tree", "value": "Arc 60"},
        {"heading": "Coordinate system", "value": "UTM 36S"},
        {"heading": "CS name", "value": "WGS 84 / UTM zone 37N", "place": BALE},
        {"heading": "Projection", "value": "Transverse Mercator", "place": BALE},
        {"title": "Cape buffalo survey, Western Cape", "place": KRUGER},
        {"title": "Hartebeesthoek94 datum", "place": KRUGER},
        {"heading": "town", "value": "Minna", "place": "9.61102,6.58531"},
        {"heading": "name", "value": "Minna"},
        {"title": "GPS fixes on the WGS datum"},
        {"title": "World Geodetic System datum"},
        {"title": "Site: Minna", "place": "9.61102,6.58531"},
        *(
            {"heading": each, "value": "Tete", "place": "-15.91102,31.48531"}
            for each in ("block", "Província")
        ),
        {"title": "Liberia, north ridge", "place": "6.61102,-9.58531"},
    ],
    ids=str,
)
def test_wgs_84_its_near_neighbours_and_dates_are_taken(saying):
    assert len(parse_ties(tie_file(**saying))) == 1


def survey(form):
    rows = (f"a{n},{form(-2.3331047 + n * 0.0021371)},{form(34.8332019 + n * 0.0017713)}" for n in range(8))
    return "\n".join(["array,lat,lon", *rows]).encode()


def in_minutes(angle, digits):
    return f"{int(angle)} {abs(angle) % 1 * 60:.{digits}f}"


@pytest.mark.parametrize("form", ["{:.3f}".format, "{:.2f}".format, lambda angle: in_minutes(angle, 1)])
def test_a_survey_whose_digits_were_cut_off_is_refused(form):
    with pytest.raises(InputError, match="too few decimals"):
        parse_ties(survey(form))


@pytest.mark.parametrize(
    "form",
    [
        lambda angle: f"{round(angle, 3):.15f}",
        lambda angle: f"{np.float32(round(angle, 3)):.7f}",
        lambda angle: f"{round(angle, 2):.6e}",
        lambda angle: in_minutes(round(angle, 3), 3),
        lambda angle: f"{round(angle * 600) / 600:.5f}",
    ],
)
def test_a_survey_that_was_cut_and_then_printed_with_more_digits_is_refused(form):
    with pytest.raises(InputError, match="too few decimals"):
        parse_ties(survey(form))


def test_a_few_fine_rows_do_not_pass_a_survey_that_was_cut():
    rows = [f"a{n},{-2.333 + n * 0.002:.3f},{34.833 + n * 0.001:.3f}" for n in range(12)]
    with pytest.raises(InputError, match="too few decimals"):
        parse_ties("\n".join(["array,lat,lon", *rows, "new,-2.331472,34.835519"]).encode())


@pytest.mark.parametrize("form", ["{:.4f}".format, "{:.6e}".format, lambda angle: in_minutes(angle, 2)])
def test_a_survey_with_digits_enough_is_taken(form):
    assert len(parse_ties(survey(form))) == 8


def test_times_by_a_receiver_s_own_count_are_refused():
    refuse_other_epochs([None, NOW_S, NOW_S - 4 * 365 * 86_400], NOW_S)
    with pytest.raises(InputError, match="GPS seconds"):
        refuse_other_epochs([NOW_S - 315_964_782 - 86_400], NOW_S)
    with pytest.raises(InputError, match="rolled over"):
        refuse_other_epochs([NOW_S - 7169 * 86_400], NOW_S)


def test_a_title_names_its_datum_above_a_column_with_no_heading():
    with pytest.raises(InputError, match="datum other than"):
        parse_ties(f"Survey (Adindan)\n,array,lat,lon\n0,a1,{BALE}\n1,a2,{BALE}\n".encode())


def test_a_long_list_of_numbers_where_a_datum_belongs_is_refused_and_does_not_hang():
    title = f"Coordinate system: {' '.join(map(str, range(1, 60)))} see notes"
    with pytest.raises(InputError, match="datum other than"):
        parse_ties(f"{title}\narray,lat,lon\na1,{BALE}\n".encode())
