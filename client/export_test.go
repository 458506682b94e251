package client

import "time"

// SetAnswerGrace lets a test be independent of the machine's speed.
func (c *Client) SetAnswerGrace(grace time.Duration) { c.answerGrace = grace }

// Searches counts the servers that are being asked whether they are the primary.
func (c *Client) Searches() int64 { return c.probes.Load() }

// SetSecondOpinion must be called before the first transaction.
func (c *Client) SetSecondOpinion(wait time.Duration) { c.shards.secondOpinion = wait }
