package handoff

import "testing"

func TestConsentToOldPasswordsIsNeededUnlessRecordsShowNoChange(t *testing.T) {
	const dump = `{"schema_dump": "AA=="}`
	for _, c := range []struct {
		change string
		node   roleRecords
		asks   bool
	}{
		{change: `{"sql": "CREATE ROLE pay", "schemas": [], "keeps_roles": "true"}`},
		{change: `{"sql": "DROP TABLE t", "schemas": ["public"]}`},
		{change: `{"sql": "TRUNCATE t", "truncates": "true"}`},
		{change: `{"sql": "REVOKE app FROM pay", "schemas": []}`, asks: true},
		{change: `{"sql": "DROP OWNED BY pay"}`, asks: true},
		{change: `{"sql`, asks: true},
		{change: dump, asks: true},
		{change: dump, node: roleRecords{nodeAnswered: true}},
		{change: dump, node: roleRecords{nodeAnswered: true, unlogged: true}, asks: true},
	} {
		records := c.node
		if records.add([]byte(c.change)); (records.revoked() != "") != c.asks {
			t.Errorf("after %s, with %+v, the objection is %q", c.change, c.node, records.revoked())
		}
	}
}
