package config

import (
	_ "embed"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

//go:embed testdata/sixty.yaml
var sixty string

const lastLine = "  - name: west\n"

func parsed(t *testing.T, text string) *Config {
	t.Helper()
	c, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTheShortFormOfSixtyNodesEqualsTheLongOne(t *testing.T) {
	long, _, _ := strings.Cut(sixty, "defaults:")
	long += "clusters:\n"
	for _, cluster := range []string{"east", "west"} {
		long += fmt.Sprintf("- name: %s\n  coordinators:\n", cluster)
		for i := range 2 {
			long += fmt.Sprintf("  - {name: %[1]s-c%[2]d, address: 'control%[2]d.%[1]s:7400', http: ':9400'}\n", cluster, i)
		}
		long += "  nodes:\n"
		for i := range 60 {
			long += fmt.Sprintf("  - name: n%d\n    servers:\n", i)
			for _, server := range "ab" {
				host := fmt.Sprintf("db%d%c.%s", i, server, cluster)
				long += fmt.Sprintf("    - {name: %s-n%d-%c, conninfo: host=%s dbname=payments user=tidemark, address: '%[4]s:7401', http: '0.0.0.0:9401'}\n", cluster, i, server, host)
			}
		}
	}
	if short, long := parsed(t, sixty), parsed(t, long); !reflect.DeepEqual(short, long) || len(short.Clusters[1].Servers()) != 120 {
		t.Errorf("the short form gives %+v,\nand the long one %+v", short, long)
	}
	if lines := strings.Count(sixty, "\n"); lines > 60 {
		t.Errorf("the short form has %d lines", lines)
	}
}

func TestRangesGiveTheirNodesInOrder(t *testing.T) {
	for ranges, want := range map[string]string{
		"[n8..n11]":                           "n8@db8a n9@db9a n10@db10a n11@db11a",
		"n1 .. n2":                            "n1@db1a n2@db2a",
		"[n008..n010, extra7]":                "n008@db008a n009@db009a n010@db010a extra7@db7a",
		"[pg15-1x..pg15-2x]":                  "pg15-1x@db1a pg15-2x@db2a",
		"[5..5, 07]":                          "5@db5a 07@db07a",
		"[n0..n59]\n  without: [n0, n2..n58]": "n1@db1a n59@db59a",
	} {
		for _, cluster := range parsed(t, strings.Replace(sixty, "[n0..n59]", ranges, 1)).Clusters {
			var got []string
			for _, node := range cluster.Nodes {
				host, _, _ := strings.Cut(node.Servers[0].Address, ".")
				got = append(got, string(node.Name)+"@"+host)
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%s gives %s %v, not %s", ranges, cluster.Name, got, want)
			}
		}
	}
}

func TestAnExceptionChangesOnlyWhatItNames(t *testing.T) {
	got := parsed(t, sixty+`
    coordinators: [{name: only, address: "only:1"}]
    nodes:
      - {name: n9, without: [west-n9-a], servers: [{name: spare, conninfo: host=spare, address: "spare:1"}]}
      - {name: n7, servers: [{name: west-n7-b, address: "moved:1"}]}
`)
	want := parsed(t, sixty)
	west := &want.Clusters[1]
	west.Coordinators = []Coordinator{{Name: "only", Endpoint: Endpoint{Address: "only:1", Listen: "only:1"}, Cluster: "west"}}
	west.Nodes[7].Servers[1].Address, west.Nodes[7].Servers[1].Listen = "moved:1", "moved:1"
	west.Nodes[9].Servers = []Server{west.Nodes[9].Servers[1],
		{Name: "spare", Conninfo: "host=spare", Endpoint: Endpoint{Address: "spare:1", Listen: "spare:1"}, Cluster: "west", Node: "n9"}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v,\nnot %+v", got, want)
	}
}

func TestAClusterMayHavePatternsOfItsOwn(t *testing.T) {
	c := parsed(t, sixty+`    servers: [{name: w<number>, conninfo: host=w<number>, address: "w<number>:1"}]`)
	if servers := c.Clusters[1].Servers(); len(servers) != 60 || servers[59].Conninfo != "host=w59" || len(c.Clusters[0].Servers()) != 120 {
		t.Errorf("got %+v", c.Clusters)
	}
}

func TestTheLongFormHasNoPatterns(t *testing.T) {
	const conninfo = "password=<node><x>"
	c := parsed(t, strings.NewReplacer("n0", "n0..n9", "host=a", conninfo, "host=b", conninfo, "ws:1", "es:1").Replace(minimal))
	if nodes := c.Clusters[1].Nodes; len(nodes) != 1 || nodes[0].Name != "n0..n9" || nodes[0].Servers[0].Conninfo != conninfo {
		t.Errorf("got %+v", nodes)
	}
}

func TestTheTargetOfARestoreMayBeShort(t *testing.T) {
	clusters, err := ClustersOf([]byte("defaults: {nodes: [n0..n59], servers: [{conninfo: host=scratch<number>}]}\nclusters: [{name: scratch}]"))
	if err != nil || len(clusters) != 1 || len(clusters[0].Servers()) != 60 || clusters[0].Node("n59").Servers[0].Conninfo != "host=scratch59" {
		t.Errorf("got %+v, %v", clusters, err)
	}
}

func TestAMistakeNamesItsLineAndItsCause(t *testing.T) {
	const nodes, exception = "[n0..n59]", lastLine + "    nodes:\n      - name: n7\n"
	for _, c := range []struct {
		from, to string
		line     int
		cause    string
	}{
		{nodes, "[n0..n4096]", 8, "at most 4096 nodes"},
		{nodes, "[n0..n9223372036854775807]", 8, "at most 4096 nodes"},
		{nodes, "[n0..n99999999999999999999999]", 8, "at most 4096 nodes"},
		{nodes, "[a0..a4000,\n    b0..b4000]", 9, "at most 4096 nodes"},
		{nodes, "[n59..n0]", 8, "runs backwards"},
		{nodes, "[n0..59]", 8, "as in n0..n59"},
		{nodes, "[n0...n59]", 8, "as in n0..n59"},
		{nodes, "[n0..]", 8, "as in n0..n59"},
		{nodes, "[n000..n59]", 8, "leading zeros"},
		{nodes, "[n0-n59]", 8, "nor a range"},
		{nodes, "n0, n1", 8, "nor a range"},
		{nodes, "[n/0..n/5]", 8, "needs a name"},
		{nodes, "\n    - n0..n9\n    -\n    - n9..n12", 11, `"n9" appears twice`},
		{nodes, "[n0, extra]", 14, `node "extra" has no digits`},
		{nodes, "[n0, m0]", 14, "gives east m0 the conninfo of another process"},
		{nodes, nodes + "\n  without: [n60]", 9, `"n60", which is not among`},
		{"<cluster>-<node>-b", "<cluster>-b", 17, "gives east n1 the name of another"},
		{"<cluster>-<node>-b", "<cluster>/<node>", 17, "needs a name"},
		{"host=db<number>b.<cluster>", "host=db<number>b.east", 18, "gives west n0 the conninfo of another"},
		{"db<number>b.<cluster>:7401", "db.<cluster>:7401", 19, "the address of another"},
		{"db<number>b.<cluster>:7401", "db<number>b.<cluster>", 19, "host:port"},
		{"host=db<number>b", "host=db<nubmer>b", 18, "has <nubmer>, but the placeholders here are <cluster>, <node>, <number>"},
		{"host=db<number>b", "host=db{number}b", 18, "has {number}, but"},
		{"host=db<number>b", "host=db${number}b", 18, "has ${number}, but"},
		{"<cluster>-c1", "<node>-c1", 11, "the placeholders here are <cluster>"},
		{"      conninfo: host=db<number>b.<cluster> dbname=payments user=tidemark\n", "", 17, "no conninfo"},
		{"  servers:", "  server:", 12, "field server not found"},
		{lastLine, "  - name: east\n", 23, `cluster "east" appears twice`},
		{lastLine, exception + "      - name: n07\n", 26, "not among defaults.nodes"},
		{lastLine, exception + "      - name: n7\n", 26, "appears twice"},
		{lastLine, exception + "        without: [east-n7-a]\n", 26, `only ["west-n7-a" "west-n7-b"]`},
		{lastLine, exception + "        without: [west-n7-a, west-n7-b]\n", 25, "has no servers"},
		{lastLine, exception + "        without: [west-n7-a]\n        servers: [{name: west-n7-a}]", 27, "also in without"},
		{lastLine, exception + "        servers: [{name: west-n7-B, address: 'x:1'}]", 26, `is none of ["west-n7-a" "west-n7-b"]`},
		{lastLine, exception + "        servers:\n        - name: west-n7-b\n          address: x", 28, "host:port"},
		{lastLine, exception + "        servers:\n        - name: west-n7-b\n          address: db7b.east:7401", 28, "another process has this address"},
		{lastLine, exception + "        servers:\n        - name: west-n7-b\n          address: db8b.west:7401", 28, "another process has this address"},
		{lastLine, exception + "        servers:\n        - name: west-n7-b\n          address: x.<cluster>:1", 28, "this entry is no pattern"},
		{lastLine, lastLine + "    coordinators: [{name: c, address: 'c.<cluster>:1'}]", 24, "this entry is no pattern"},
		{lastLine, lastLine + "agent:\n  spool_mib: 1\n  copy_workers: 0", 26, "agent.copy_workers must be at least 1, not 0"},
		{lastLine, lastLine + "waive:\n- archive\n- fsync", 26, `waive lists "fsync"`},
		{`"etcd.west:2379"`, "etcd.west", 5, "host:port"},
	} {
		_, err := Parse([]byte(strings.Replace(sixty, c.from, c.to, 1)))
		if got := fmt.Sprint(err); !strings.Contains(got, fmt.Sprintf("line %d: ", c.line)) || !strings.Contains(got, c.cause) {
			t.Errorf("with %q: got %v, want line %d and %q", c.to, err, c.line, c.cause)
		}
	}
}
