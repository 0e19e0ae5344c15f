"""Gives an application without any `static queries` a list of all public methods in each persistent class.

Most scripts query such applications, as releases up to 0.4.0 allowed. `harness.py` calls `prepare_command` for each command of
VATLINE_BINARY. For other harnesses, `python3 query_lists.py BINARY WRAPPER` writes an executable to use as VATLINE_BINARY.
"""
import os
import re
import shlex
import sys
import tempfile
from pathlib import Path

# `vatline dev` is absent, because it reads each later save without this step.
COMMANDS = ("deploy", "test")
BUILT_IN_CLASSES = {"Persistent", "Indexed", "Index", "TaskQueue"}
# A script can edit a file that already has lists, so they are marked and replaced. They add no line.
MARKER = "/* added by query_lists.py */"
ADDED_LIST = re.compile(rf" {re.escape(MARKER)} static \w+ = \[[^\]]*\];")
TOKEN = re.compile(r"""//[^\n]*|/\*.*?\*/|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*'|`(?:\\.|\$\{[^{}]*\}|[^`\\])*`|[\w$#]+|=>|\S""", re.DOTALL)
REGULAR_EXPRESSION = re.compile(r"/(?:\\.|\[(?:\\.|[^\]\\\n])*\]|[^/\\\n])+/")
RELATIVE_IMPORT = re.compile(r"""(?:from|import)\s*["'](\.[^"']*)["']""")


def list_tokens(source):
    """Returns (text, end offset, whether it starts a line) for each token but comments."""
    tokens, offset = [], 0
    while match := TOKEN.search(source, offset):
        if match[0] == "/" and tokens and tokens[-1][0] in ("(", ",", "=", ":", "[", "!", "&", "|", "?", "=>", "return"):
            match = REGULAR_EXPRESSION.match(source, match.start()) or match
        offset = match.end()
        if not match[0].startswith(("//", "/*")):
            tokens.append((match[0], offset, not tokens or "\n" in source[tokens[-1][1]:match.start()]))
    return tokens


def list_public_methods(tokens, body_index):
    """Returns the names of the public methods in the class body that opens at `body_index`."""
    names, depth, modifiers = {}, 0, []
    for index in range(body_index + 1, len(tokens) - 1):
        text, _, starts_line = tokens[index]
        previous = tokens[index - 1][0]
        if depth == 0 and (previous in (";", "}") or starts_line and re.search(r"""[\w\])"'`]$|^>$""", previous)):
            modifiers = []
        if (depth == 0 and tokens[index + 1][0] in ("(", "<") and set(modifiers) <= {"public", "override", "async", "*"}
                and re.fullmatch(r"[^\W\d_][\w$]*", text) and text not in ("constructor", "migrate")):
            names[text] = None
        modifiers.append(text)
        depth += (text in ("{", "(", "[")) - (text in ("}", ")", "]"))
        if depth < 0:
            break
    return list(names)


def list_subclasses(source):
    """Yields (name, name of the base class, offset of the body, public methods) for each class that extends another."""
    tokens = list_tokens(source)
    for class_index in (index for index, token in enumerate(tokens) if token[0] == "class"):
        angle_depth, base_name = 0, None
        for index in range(class_index + 2, len(tokens) - 1):
            text, end_offset, _ = tokens[index]
            angle_depth += (text == "<") - (text == ">")
            if angle_depth == 0 and text == "extends":
                base_name = tokens[index + 1][0]
            elif angle_depth == 0 and text == "{":
                yield tokens[class_index + 1][0], base_name, end_offset, list_public_methods(tokens, index)
                break


def read_modules(entry_path):
    """Returns the text of `entry_path` and of its relative imports by their paths, without the lists that were added."""
    sources, pending = {}, [entry_path]
    while pending:
        path = pending.pop().resolve()
        if path.is_file() and path.suffix in (".ts", ".mts", ".js", ".mjs") and path not in sources:
            sources[path] = ADDED_LIST.sub("", path.read_bytes().decode(errors="surrogateescape"))
            for specifier in RELATIVE_IMPORT.findall(sources[path]):
                pending += [path.parent / name for name in (specifier, f"{specifier}.ts", re.sub(r"js$", "ts", specifier))]
    return sources


def add_lists(sources):
    """Returns `sources` with the lists. A class in JavaScript also gets `static publicMethods`."""
    classes = {path: list(list_subclasses(source)) for path, source in sources.items()}
    bases = {name: base_name for declared in classes.values() for name, base_name, *_ in declared}
    persistent_names = set(BUILT_IN_CLASSES)
    while added_names := {name for name, base_name in bases.items() if base_name in persistent_names} - persistent_names:
        persistent_names |= added_names
    has_list = lambda field_name: any(re.search(rf"static\s+(\w+\s+)*{field_name}\b", source) for source in sources.values())
    results = {}
    for path, source in sources.items():
        field_names = [name for name in ["queries", "publicMethods"][:1 + path.suffix.endswith("js")] if not has_list(name)]
        for _, _, offset, methods in reversed([declared for declared in classes[path] if declared[1] in persistent_names]):
            lists = "".join(f" {MARKER} static {field_name} = {methods};" for field_name in field_names)
            source = source[:offset] + lists + source[offset:]
        results[path] = source
    return results


def write_source(path, source):
    """Replaces the file atomically, because concurrent deploys can read it."""
    content = source.encode(errors="surrogateescape")
    if not path.exists() or path.read_bytes() != content:
        path.parent.mkdir(parents=True, exist_ok=True)
        (temporary_path := path.with_name(f"{path.name}.{os.getpid()}")).write_bytes(content)
        temporary_path.replace(path)


def prepare_application(entry_path):
    """Returns the path to deploy. It edits the files in the temporary directory, and copies others into it."""
    sources = read_modules(entry_path)
    results, temporary_directory = add_lists(sources), Path(tempfile.gettempdir()).resolve()
    if all(path.is_relative_to(temporary_directory) for path in sources):
        for path, source in results.items():
            write_source(path, source)
    elif results != sources:
        copy_directory = Path(tempfile.mkdtemp())
        for path, source in results.items():
            write_source(copy_directory / path.relative_to("/"), source)
        return copy_directory / entry_path.resolve().relative_to("/")
    return entry_path


def prepare_command(arguments):
    """Adds the lists to the applications of the `vatline` command with `arguments`, and returns the arguments to use."""
    command, *options = map(str, arguments)
    if command == "test":
        for path in [path for option in options or ["."] for path in ([Path(option)] if Path(option).is_file() else Path(option).glob("*.ts"))]:
            if path.resolve().is_relative_to(Path(tempfile.gettempdir()).resolve()) and not path.name.endswith(".test.ts"):
                prepare_application(path)
    elif command in COMMANDS:
        options = [str(prepare_application(Path(option))) if re.search(r"\.m?[jt]s$", option) else option for option in options]
    return [command, *options]


def write_wrapper(binary_path, wrapper_path):
    binary, script = (shlex.quote(str(Path(path).resolve())) for path in (binary_path, __file__))
    wrapper_path.write_text(f"""#!/bin/sh
case "$1" in {"|".join(COMMANDS)}) exec {shlex.quote(sys.executable)} {script} --run {binary} "$@";; esac
exec {binary} "$@"
""")
    wrapper_path.chmod(0o755)


if __name__ == "__main__":
    if sys.argv[1] == "--run":
        os.execv(sys.argv[2], [sys.argv[2], *prepare_command(sys.argv[3:])])
    write_wrapper(sys.argv[1], Path(sys.argv[2]))
