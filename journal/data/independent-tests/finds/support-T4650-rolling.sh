# Sourced after lib.sh by the cases that take single steps of the upgrade from 0.4.0. OLD_BIN names the programs of c840de6a.
old=${OLD_BIN:-$dir/former/bin} new=$PWD/bin
if [ -z "${OLD_BIN:-}" ]; then
  mkdir "$dir/former"
  { git archive c840de6a | tar -xC "$dir/former" && make -C "$dir/former" -j4 build; } >/dev/null 2>&1 || unknown "could not build c840de6a"
fi
former_up() { "$old/tidemark-lab" up --dir "$dir" --rtt 4ms --set shared_buffers=32MB "$@" >/dev/null 2>&1 || unknown "the former release's lab did not start"; }
former() { "$old/tidemark" -c "$dir/tidemark.yaml" "$@"; }
all_steps() {
  jq -r '.processes[] | "restarting " + .id' "$dir/lab.json"
  printf '%s\n' 'installing the extension' 'restarting PostgreSQL in '{east,west} 'switching over to '{east,west} 'finishing the upgrade' 'handing out the configuration'
}
steps() { # steps BIN REGEX: that release's "tidemark-lab upgrade" takes just the steps that match. Its notes list the others as done.
  all_steps | { grep -vE "$2" || true; } | jq -Rn '{Primary: "east", Standby: "west", Done: [inputs]}' >"$dir/run/upgrade.rolling"
  "$1/tidemark-lab" upgrade --dir "$dir" --timeout 4m >>"$dir/steps.out" 2>&1 || unknown "the steps '$2' failed: $(tail -n 12 "$dir/steps.out")"
}
processes='^restarting (etcd|coordinator|agent)'
