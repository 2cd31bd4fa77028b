-- ten, from a popular end to a broad one
SELECT g.made, count(*)
FROM themes h, about b, watched w, joined j, joined m, knows k, people p, watched v, films g, played y
WHERE h.theme = b.theme AND b.film = w.film AND w.person = j.person AND j.club = m.club AND m.person = k.friend
  AND k.person = p.person AND p.person = v.person AND v.film = g.film AND g.film = y.film AND h.name = 'theme 1' AND y.actor > 79000
GROUP BY 1;
-- ten, through popular films
SELECT t.land, count(*)
FROM themes h, about b, watched w, watched v, joined j, joined m, knows k, people p, towns t, clubs c
WHERE h.theme = b.theme AND b.film = w.film AND w.film = v.film AND v.person = j.person AND j.club = m.club AND m.person = k.friend
  AND k.person = p.person AND p.town = t.town AND t.town = c.town AND h.name = 'theme 0' AND c.name = 'club 40000'
GROUP BY 1;
-- ten, through popular people
SELECT count(*)
FROM films f, watched w, knows k, knows l, watched v, watched x, joined j, joined m, people p, towns t
WHERE f.film = w.film AND w.person = k.friend AND k.person = l.friend AND l.person = v.person AND v.film = x.film AND x.person = j.person
  AND j.club = m.club AND m.person = p.person AND p.town = t.town AND f.title = 'film 3' AND t.name = 'town 1900' AND p.age = 30;
-- ten, from a popular end to a rare one
SELECT g.made, count(*)
FROM themes h, about b, watched w, joined j, joined m, knows k, people p, watched v, films g, played y
WHERE h.theme = b.theme AND b.film = w.film AND w.person = j.person AND j.club = m.club AND m.person = k.friend
  AND k.person = p.person AND p.person = v.person AND v.film = g.film AND g.film = y.film AND h.name = 'theme 1' AND y.actor = 30000
GROUP BY 1;
-- ten, one selective end
SELECT t.land, count(*)
FROM towns t, clubs c, joined j, knows k, people p, watched w, films f, played y, about b, themes h
WHERE t.town = c.town AND c.club = j.club AND j.person = k.friend AND k.person = p.person AND p.person = w.person
  AND w.film = f.film AND f.film = y.film AND y.film = b.film AND b.theme = h.theme AND h.name = 'theme 15000'
GROUP BY 1;
-- ten, two selective ends
SELECT f.made, count(*)
FROM towns t, clubs c, joined j, knows k, people p, watched w, films f, played y, actors a, towns u
WHERE t.town = c.town AND c.club = j.club AND j.person = k.friend AND k.person = p.person AND p.person = w.person
  AND w.film = f.film AND f.film = y.film AND y.actor = a.actor AND a.town = u.town AND t.name = 'town 700' AND u.land = 7
GROUP BY 1;
-- ten, selective in the middle
SELECT c.town % 10, count(*)
FROM clubs c, joined j, knows k, people p, watched w, films f, played y, actors a, about b, themes h
WHERE c.club = j.club AND j.person = k.friend AND k.person = p.person AND p.person = w.person AND w.film = f.film
  AND f.film = y.film AND y.actor = a.actor AND f.film = b.film AND b.theme = h.theme AND p.town = 1500 AND p.age < 30
GROUP BY 1;
-- three branches that multiply
SELECT w.stars, count(*), min(j.person), max(o.person), min(n.age)
FROM joined j, watched o, people n, clubs c, joined m, watched w, people p
WHERE p.name = 'person 77777' AND p.person = m.person AND p.person = w.person AND m.club = c.club
  AND j.club = m.club AND o.film = w.film AND n.town = p.town
GROUP BY 1;
-- a hot key behind a name
SELECT f.made, count(*)
FROM themes h, about b, films f, watched w, people p, towns t
WHERE h.name = 'theme 0' AND h.theme = b.theme AND b.film = f.film AND f.film = w.film AND w.person = p.person
  AND p.town = t.town AND t.name = 'town 1200'
GROUP BY 1;
-- a cycle
SELECT count(*)
FROM knows k, people p, people q, watched v, watched w
WHERE k.person = p.person AND k.friend = q.person AND p.town = q.town AND v.person = p.person AND w.person = q.person
  AND v.film = w.film AND p.age = 30;
-- popular with popular
SELECT count(*)
FROM watched v, watched w, people p, people q
WHERE v.film = w.film AND v.person = p.person AND w.person = q.person AND p.town = 900 AND q.age = 11;
-- under outer, semi and anti joins
SELECT count(*), count(j.club)
FROM (SELECT p.person, f.film FROM knows k, watched w, people p, films f, played y, actors a
      WHERE k.person = p.person AND k.friend = w.person AND w.film = f.film AND f.film = y.film AND y.actor = a.actor
        AND a.name = 'actor 30000') s
LEFT JOIN joined j ON j.person = s.person AND j.club < 500
WHERE EXISTS (SELECT 1 FROM about b WHERE b.film = s.film AND b.theme < 5000)
  AND NOT EXISTS (SELECT 1 FROM watched o WHERE o.person = s.person AND o.film = 0);
-- a left join in the middle
SELECT count(*), count(t.name)
FROM watched v JOIN watched w ON v.film = w.film JOIN knows k ON k.person = w.person
LEFT JOIN towns t ON t.town = k.friend
JOIN people p ON p.person = v.person JOIN people q ON q.person = k.friend
WHERE p.town = 900 AND q.town = 1100;
