package directory

import (
	"sync"
	"time"
)

// AnnouncementLifetime bounds the age of what a proxy is told. Every proxied call asks for it.
const AnnouncementLifetime = 250 * time.Millisecond

// CacheAnnouncement returns a function that calls build at most once in AnnouncementLifetime, after build has returned
// a member. It is safe for concurrent use.
func CacheAnnouncement(build func() Announcement) func() Announcement {
	var (
		mutex        sync.Mutex
		announcement Announcement
		expiryTime   time.Time
	)
	return func() Announcement {
		mutex.Lock()
		defer mutex.Unlock()
		if now := time.Now(); now.After(expiryTime) || announcement.MemberID == "" {
			announcement, expiryTime = build(), now.Add(AnnouncementLifetime)
		}
		return announcement
	}
}
