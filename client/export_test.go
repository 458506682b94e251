package client

import "time"

// SetAnswerGrace lets a test be independent of the machine's speed.
func (c *Client) SetAnswerGrace(grace time.Duration) { c.answerGrace = grace }
