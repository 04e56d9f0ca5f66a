"""Draws the letters of the frames' legends, in the DejaVu Sans that comes with Matplotlib.

The bytes of every frame depend on the result, so it is committed, and seldom drawn again.
"""

import json
from pathlib import Path

import matplotlib
from PIL import Image, ImageDraw, ImageFont, PngImagePlugin

TARGET = Path(__file__).parents[1] / "src/lockstep/apps/analysis/render/glyphs.png"
LETTERS = [*map(chr, range(32, 127)), *"Åµεστ²"]
HEIGHT = 72

font = ImageFont.truetype(Path(matplotlib.get_data_path(), "fonts/ttf/DejaVuSans.ttf"), 60)
widths = {letter: round(font.getlength(letter)) for letter in LETTERS}
image, left = Image.new("L", (sum(widths.values()), HEIGHT)), 0
for letter, width in widths.items():
    glyph = Image.new("L", (width, HEIGHT))
    ImageDraw.Draw(glyph).text((0, 0), letter, 255, font)
    image.paste(glyph, (left, 0))
    left += width
info = PngImagePlugin.PngInfo()
info.add_text("widths", json.dumps(widths))
image.point(lambda level: round(level / 17) * 17).save(TARGET, optimize=True, pnginfo=info)
