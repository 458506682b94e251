package handoff

import "testing"

func TestOnlyStatementsThatCanRevokeAPasswordAskForConsent(t *testing.T) {
	for sql, want := range map[string]bool{
		"ALTER ROLE pay PASSWORD NULL":                        true,
		"alter\nuser pay NOLOGIN":                             true,
		"-- he has left\nDROP /* a /* b */ c */ ROLE \"pay\"": true,
		"/* by a tool */ ALTER GROUP pay RENAME TO fees":      true,
		"CREATE ROLE pay LOGIN":                               false,
		"ALTER TABLE users DROP role":                         false,
		"ALTER TABLE user_roles ADD note text":                false,
	} {
		if changesLogin.MatchString(sql) != want {
			t.Errorf("for %q the answer should be %v", sql, want)
		}
	}
}
