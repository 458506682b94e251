package client

import (
	"context"
	"net"
	"time"
)

// SetAnswerGrace lets a test be independent of the machine's speed.
func (c *Client) SetAnswerGrace(grace time.Duration) { c.answerGrace = grace }

// Searches counts the servers that are being asked whether they are the primary.
func (c *Client) Searches() int64 { return c.probes.Load() }

// SetSecondOpinion must be called before the first transaction.
func (c *Client) SetSecondOpinion(wait time.Duration) { c.shards.secondOpinion = wait }

// WrapConnections must be called before the first transaction.
func (c *Client) WrapConnections(wrap func(net.Conn) net.Conn) {
	for _, n := range c.nodes {
		for _, e := range n.endpoints {
			dial := e.config.ConnConfig.DialFunc
			e.config.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dial(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return wrap(conn), nil
			}
		}
	}
}
