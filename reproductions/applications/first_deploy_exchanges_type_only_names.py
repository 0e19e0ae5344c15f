"""The first deploy after an upgrade from 0.2.0 must not exchange the names in a constant object that only supplies a type."""
import runpy
import sys

sys.argv.append("--exchange-names")
runpy.run_module("first_deploy_edits_type_only_module")
