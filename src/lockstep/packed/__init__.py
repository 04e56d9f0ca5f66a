"""Keeps a program's compressed files readable, although several processes add to them, and die.

In reading order: torn, growing, loading.
"""
