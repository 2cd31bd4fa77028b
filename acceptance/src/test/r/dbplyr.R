# Run by ToolsTest, which loads the data and sets PGHOST and PGPORT.
suppressMessages({library(DBI); library(dplyr); library(dbplyr)})

db <- dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"), user = "cutline", dbname = "cutline")
stopifnot(c("parts", "makers") %in% dbListTables(db), dbExistsTable(db, "parts"))
stopifnot(identical(dbListFields(db, "makers"), c("maker", "country")))
stopifnot(dbGetQuery(db, "SELECT count(*) FROM parts JOIN makers USING (maker) WHERE country = $1", list("DE")) == 2500)

below <- 6
joined <- tbl(db, "parts") %>% filter(n < below) %>% inner_join(tbl(db, "makers"), by = "maker") %>% group_by(country)
totals <- joined %>% summarise(total = sum(price, na.rm = TRUE)) %>% arrange(country) %>% collect()
stopifnot(identical(totals$country, c("DE", "FR")), totals$total == c(7.5, 10.5))
spread <- joined %>% summarise(sd = sd(price, na.rm = TRUE), median = median(price, na.rm = TRUE)) %>% arrange(country) %>% collect()
stopifnot(spread$sd == 2, spread$median == c(2.5, 3.5))
dearest <- joined %>% mutate(share = price / sum(price, na.rm = TRUE)) %>% slice_max(price, n = 1) %>% collect() %>% arrange(n)
stopifnot(dearest$n == c(4, 5), abs(dearest$share - c(4.5 / 7.5, 5.5 / 10.5)) < 1e-9)
cat("ok\n")
