"""Just enough of a line chart, as SVG, for scripts/draw-performance."""

import math
from dataclasses import dataclass
from html import escape

INK, GRID = "#222", "#e4e4e4"
MARKERS = {
    "circle": '<circle r="3.6"/>',
    "square": '<rect x="-3.6" y="-3.6" width="7.2" height="7.2"/>',
    "triangle": '<path d="M0-5 4.8 3.6H-4.8z"/>',
    "diamond": '<path d="M0-5.5 5.5 0 0 5.5-5.5 0z"/>',
    "disc": '<circle r="5.2"/>',
    "ring": '<circle r="8" fill="none"/>',
    None: "",
}


@dataclass(frozen=True)
class Style:
    """How a series looks. What comes from the model is dashed and hollow."""

    label: str
    colour: str
    marker: str | None
    modelled: bool = False


@dataclass(frozen=True)
class Axis:
    """It runs from its first tick to its last; a value beyond is drawn at the end."""

    title: str
    ticks: dict
    log: bool = False

    def place(self, value):
        least, most = min(self.ticks), max(self.ticks)
        scale = math.log if self.log else float
        return (scale(min(max(value, least), most)) - scale(least)) / (scale(most) - scale(least))


class Figure:
    def __init__(self, width, height, title):
        self.parts = [
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" '
            f'width="{width}" font-family="DejaVu Sans, Verdana, sans-serif" font-size="12">',
            f"<title>{escape(title)}</title>",
            f'<rect width="{width}" height="{height}" fill="white"/>',
        ]
        self.text(16, 26, title, 'font-size="15" font-weight="bold"')

    def text(self, x, y, words, attributes="", colour=INK):
        self.parts.append(
            f'<text x="{x:.1f}" y="{y:.1f}" fill="{colour}" {attributes}>{escape(words)}</text>'
        )

    def line(self, points, colour, attributes=""):
        path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
        self.parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" {attributes}/>')

    def series(self, style, points, marked):
        dashed = 'stroke-width="1.5" stroke-dasharray="5 4"'
        self.line(points, style.colour, dashed if style.modelled else 'stroke-width="2"')
        fill = "white" if style.modelled else style.colour
        for x, y in marked if style.marker else []:
            self.parts.append(
                f'<g transform="translate({x:.1f} {y:.1f})" fill="{fill}" stroke="{style.colour}" '
                f'stroke-width="1.5">{MARKERS[style.marker]}</g>'
            )

    def legend(self, x, y, styles):
        for modelled, heading in ((False, "The real protocol, simulated"), (True, "The model")):
            self.text(x, y, heading, 'font-weight="bold"')
            for style in (style for style in styles if style.modelled == modelled):
                y += 22
                self.series(style, [(x, y - 4), (x + 34, y - 4)], [(x + 17, y - 4)])
                self.text(x + 42, y, style.label)
            y += 38

    def save(self, path):
        path.parent.mkdir(exist_ok=True)
        path.write_text("\n".join([*self.parts, "</svg>\n"]))


class Panel:
    def __init__(self, figure, box, across, up, title=""):
        self.figure, self.box, self.across, self.up = figure, box, across, up
        left, top, width, height = box
        right, bottom = left + width, top + height
        for value, label in across.ticks.items():
            x = left + width * across.place(value)
            figure.line([(x, top), (x, bottom)], GRID)
            figure.text(x, bottom + 18, label, 'text-anchor="middle"')
        for value, label in up.ticks.items():
            y = bottom - height * up.place(value)
            figure.line([(left, y), (right, y)], GRID)
            figure.text(left - 10, y + 4, label, 'text-anchor="end"')
        figure.line([(left, top), (left, bottom), (right, bottom)], INK)
        figure.text(left, top - 10, title, 'font-weight="bold"')
        figure.text(left + width / 2, bottom + 38, across.title, 'text-anchor="middle"')
        turned = f'transform="translate({left - 78} {top + height / 2}) rotate(-90)"'
        figure.text(0, 0, up.title, f'text-anchor="middle" {turned}')

    def at(self, x, y):
        left, top, width, height = self.box
        return left + width * self.across.place(x), top + height * (1 - self.up.place(y))

    def plot(self, style, points):
        placed = [self.at(*point) for point in points]
        self.figure.series(style, placed, placed)

    def level(self, value, words, start):
        """A line to compare with, right across, with its words from `start` on."""
        ends = [self.at(edge(self.across.ticks), value) for edge in (min, max)]
        self.figure.line(ends, INK)
        self.figure.text(self.at(start, value)[0], ends[0][1] + 14, words, 'font-style="italic"')
