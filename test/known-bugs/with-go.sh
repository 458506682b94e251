# For the cases that speak Tidemark's own protocols. build_go FILE compiles a program beside this file into $dir/program.
build_go() { go build -o "$dir/program" "$cases/$1" || unknown "$1 does not compile"; }
