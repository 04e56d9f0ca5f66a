# `movie` lost 16-bit and transparent frames

**Found by** a model tester of the clients.

**How it showed.** Frames of 16 bits came out white, transparent ones in one colour, and a GIF of 30 frames a second played at 33.

**Cause.** Pillow's conversion to RGB clips at 255 and drops alpha, and a GIF's times are whole hundredths.

**Fix.** Frames are scaled to eight bits and laid on white, and a GIF's times are rounded from its start.

**Test.** `test_a_movie_shows_deep_and_transparent_frames_at_its_rate` in `tests/client/test_output_folder.py`.
