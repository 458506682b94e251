# Sourced after lib.sh by the cases that upgrade from format 2. It takes that release's programs from FORMAT2_BIN, or builds them from the checkout's history.
old=${FORMAT2_BIN:-$dir/former/bin}
if [ -z "${FORMAT2_BIN:-}" ]; then
  mkdir "$dir/former"
  { git archive 4978ca28 | tar -xC "$dir/former" && make -C "$dir/former" -j8 build VERSION=4978ca28; } >/dev/null 2>&1 || unknown "could not build 4978ca28"
fi
former_lab() { "$old/tidemark-lab" "$1" --dir "$dir" "${@:2}"; }
former() { "$old/tidemark" -c "$dir/tidemark.yaml" "$@"; }
former_up() { former_lab up "$@" >/dev/null 2>&1 || unknown "the former release's lab did not start"; }
upgrade_without() { # Follows the runbook, but for the steps that are named.
  local said
  jq -n '{Primary: "east", Standby: "west", Done: $ARGS.positional}' --args "$@" >"$dir/run/upgrade.rolling"
  said=$(timeout 150 tidemark-lab upgrade --dir "$dir" 2>&1) || unknown "the upgrade failed: $(tail -n 8 <<<"$said")"
}
