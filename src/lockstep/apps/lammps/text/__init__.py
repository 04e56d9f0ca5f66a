"""What a script's text says, without running it.

In reading order: script, commands, shell, file_names, result_dependence, mistakes.
"""
