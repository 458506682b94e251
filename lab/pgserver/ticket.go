package pgserver

import (
	"crypto/sha256"
	"fmt"
)

// MadeUpTicket gives a ticket that fits an identifier, and belongs to no part. Anybody can make one, and a home will take it.
func MadeUpTicket(gid string, epoch, clock int64) string {
	body := fmt.Sprintf("t1:elsewhere:%d:%d:%032x:", epoch, clock, 0)
	sum := sha256.Sum256([]byte(gid + "@" + body))
	return fmt.Sprintf("%s%x", body, sum[:4])
}
